/** The Redis serialization protocol, versions 2 and 3: bytes to words, and replies to bytes. */
package dev.piecewise.store.frontend.resp;
