/**
 * The stored plan: its folders, index, pages of steps, graphs and commits, with their encoders and
 * decoders.
 */
@NullMarked
package reprise.plan.format;

import org.jspecify.annotations.NullMarked;
