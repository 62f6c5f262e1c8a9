/** Who owns which slots, and on which nodes: what placement is asked, and what it tells. */
package dev.piecewise.store.contracts.placement;
