/** Whether this process, on this disk, may serve its node. */
package dev.piecewise.store.identity;
