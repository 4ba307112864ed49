# Real encoders in the lab

The recordings are in `lab/encoder/recordings`. `go test -v ./lab/encoder` prints the replay's figures beside those of other recordings.
