# A blank credentials file stopped the agent

**Found by** an independent test of the operator's tools.

**How it showed.** With only a newline in the store's credentials file, as a failed renewal leaves, the agent exited with 2 and recorded nothing. UTF-16, or CR for line ends, was said to have no keys.

**Cause.** Only a file of no bytes counted as empty. The S3 library reads the file itself, as AWS's tools do.

**Fix.** A file of only white space is empty. For the others, the message names the encoding and line ends that are needed.

**Test.** `TestACredentialsFileWithOnlyABlankLineIsEmpty`.
