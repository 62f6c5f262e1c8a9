/** One run of the audit: load, faults, reading back, the verdict and its report. */
package dev.piecewise.audit.trial;
