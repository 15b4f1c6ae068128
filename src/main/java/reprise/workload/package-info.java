/** The reference workloads, and the drivers that run them in virtual time or live. */
@NullMarked
package reprise.workload;

import org.jspecify.annotations.NullMarked;
