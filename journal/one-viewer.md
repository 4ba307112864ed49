# One viewer
