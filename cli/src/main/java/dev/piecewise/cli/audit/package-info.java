/** The {@code audit} verb. All that it does is in the audit module, which cannot see the store. */
package dev.piecewise.cli.audit;
