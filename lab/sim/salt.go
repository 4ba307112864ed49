package sim

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
)

// Salt returns STEADYCAST_SALT, by which every run in this process redraws its luck.
// It tells a test that holds from one that passes by chance.
func Salt() (uint64, error) {
	text := cmp.Or(os.Getenv("STEADYCAST_SALT"), "0")
	salt, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("STEADYCAST_SALT: %q is not a salt; write a whole number such as 7", text)
	}
	return salt, nil
}
