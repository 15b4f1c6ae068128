/**
 * The five stages of planning, as pure functions from blobs to blobs: {@link ChunkOrder}, {@link
 * ChunkScan}, {@link ObjectSeam}, {@link SessionSeam} and {@link ChunkLayout}. They do no I/O.
 */
@NullMarked
package reprise.plan.stages;

import org.jspecify.annotations.NullMarked;
