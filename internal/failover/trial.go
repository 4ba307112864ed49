package failover

// trial is set with the linker's -X flag, to compare ways of failing over:
// "cold" keeps no standby, and "timeout" takes any silence for a relay's death.
var trial string
