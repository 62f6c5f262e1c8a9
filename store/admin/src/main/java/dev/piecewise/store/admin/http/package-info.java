/** What a node serves at its {@code http} address. All of it only reads. */
package dev.piecewise.store.admin.http;
