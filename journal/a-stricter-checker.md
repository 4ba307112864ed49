# A stricter checker
