// Package orphan makes a child process end with its parent, however that ends.
// One that waits on a port writes to no pipe, so it would never notice, and would keep the port.
//
// Start the child with what Prevent returns, and end Prevent's context once the child has gone.
package orphan
