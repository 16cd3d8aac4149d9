import { encodePhoto } from "../photo/jpeg-encoder.js";
import { getElement, setDisabled, setNotice, setText } from "../ui/dom.js";
/** @import {Connection} from "../api/connection.js" */

/** The report form's photo. The node stores it when it is chosen, so the report never waits for it. */
export class PhotoInput {
  /** @type {string | undefined} The subject of an alert that has the stored photo. */
  subject;
  /** @type {File | undefined} */
  #file;
  #connection;
  #form;

  /**
   * @param {Connection} connection
   * @param {HTMLFormElement} form
   */
  constructor(connection, form) {
    this.#connection = connection;
    this.#form = form;
    const input = getElement("photo-file", HTMLInputElement);
    getElement("toggle-photo").onclick = () =>
      this.#file ? this.#setFile(undefined) : input.click();
    input.onchange = () => {
      this.#setFile(input.files?.[0]);
      input.value = "";
    };
    form.addEventListener("reset", () => this.#setFile(undefined));
  }

  /** @param {File | undefined} file */
  async #setFile(file) {
    [this.#file, this.subject] = [file, undefined];
    this.#render(file ? "Saving the photo…" : "");
    if (!file) return;
    const { subject, failure } = await encodePhoto(file)
      .then((jpeg) => this.#connection.call("add_photo", { jpeg }))
      .catch((error) => ({ failure: error.message }));
    if (file !== this.#file) return;
    [this.#file, this.subject] = subject ? [file, subject] : [];
    this.#render(subject ? "Photo attached" : `No photo attached: ${failure}`);
  }

  /** @param {string} notice */
  #render(notice) {
    setNotice("photo-notice", notice);
    setText(getElement("toggle-photo"), this.#file ? "Remove photo" : "Add photo");
    for (const button of this.#form.querySelectorAll("button")) {
      setDisabled(button, button.type === "submit" && this.#file !== undefined && !this.subject);
    }
  }
}
