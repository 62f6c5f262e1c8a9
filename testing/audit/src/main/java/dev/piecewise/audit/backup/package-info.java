/** Takes backups under load and faults, restores them, and judges what they hold. */
package dev.piecewise.audit.backup;
