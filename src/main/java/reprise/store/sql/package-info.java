/** The store's SQL engine. It runs in a gateway, and buffers writes until commit. */
@NullMarked
package reprise.store.sql;

import org.jspecify.annotations.NullMarked;
