// Chooses one cause for the page while the program makes attempt after attempt.

/** @import {ProgramStatus} from "./api.js" */

/** Exceeds the time for which the program blames a relay before the brokers report that the bridges are down. */
const MIN_PROBLEM_DURATION_MS = 5000;

export class ProblemFilter {
  /** @type {ProgramStatus["problem"]} */
  #shown = "";
  /** @type {ProgramStatus["problem"]} */
  #latest = "";
  #latestStartTime = 0;

  /**
   * Returns the last problem that was not soon replaced by another. An attempt clears the program's
   * problem although nothing has worked yet, so only another state ends it.
   * @param {ProgramStatus} status
   * @param {number} time in milliseconds
   */
  selectProblem({ state, problem }, time) {
    if (state !== "connecting" && state !== "reconnecting") {
      this.#shown = this.#latest = state === "connected" ? "" : problem;
      return problem;
    }
    if (problem && problem !== this.#latest) {
      // Problems that alternate must not keep the page from showing any.
      if (this.#shown || !this.#latest) this.#latestStartTime = time;
      this.#latest = problem;
    }
    if (time - this.#latestStartTime >= MIN_PROBLEM_DURATION_MS) this.#shown = this.#latest;
    return this.#shown;
  }
}
