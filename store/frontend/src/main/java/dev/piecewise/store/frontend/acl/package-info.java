/** Who a client is, and what it may do: Redis's users. See docs/security.md. */
package dev.piecewise.store.frontend.acl;
