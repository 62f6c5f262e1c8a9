/** The witnesses' protocol on real sockets and disks, and the reader of the folder before it. */
package dev.piecewise.store.identity.link;
