/** What a connection promises its client, and a client that tries it. */
package dev.piecewise.store.frontend.connection.model;
