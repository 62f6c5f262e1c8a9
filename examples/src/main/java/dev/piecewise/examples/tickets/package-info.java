/**
 * A ticket office and its customers, owned by two teams. The office creates a clerk for each visit
 * and hands out its address; the customer hands that on to a runner that it creates, and the runner
 * draws a ticket. Each team checks its code against the other's model. Start at {@link
 * dev.piecewise.examples.tickets.TicketChecks}.
 */
package dev.piecewise.examples.tickets;
