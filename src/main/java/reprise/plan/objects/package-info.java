/** Decides which objects a stamp accesses, and so which requests conflict. */
@NullMarked
package reprise.plan.objects;

import org.jspecify.annotations.NullMarked;
