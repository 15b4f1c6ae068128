/** Real sockets, disks, threads and processes. */
@NullMarked
package reprise.host;

import org.jspecify.annotations.NullMarked;
