/** What a piece may say of one machine: the rules of its steps, and the settings to draw. */
package dev.piecewise.checker.rules;
