/** The cluster folder's settings, and the processes of the nodes on this machine. */
@NullMarked
package reprise.host.deploy;

import org.jspecify.annotations.NullMarked;
