package share

import "os"

var tcp = os.Getenv("NOTCP") == ""
