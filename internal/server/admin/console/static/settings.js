// Forms that edit or delete a user, a permission or a policy, delete a vhost, a queue or an exchange, or purge a queue.
// Each shows it as it is when the form opens, and the node refuses the change if it is no longer that.

import { call } from "./api.js";
import { button, h } from "./common.js";
import { form, openFor } from "./dialogs.js";

/**
 * @typedef {object} Setting
 * @property {() => string} path
 * @property {() => string} [target] gives the path of the change, if that is another
 * @property {(doc: any) => (Node | string)[]} describe
 */

/**
 * @param {string} title
 * @param {Setting} setting
 * @param {(doc: any) => object[]} fieldsOf
 * @param {(values: any, doc: any) => Record<string, unknown>} bodyOf
 * @param {(values: any) => Promise<void>} [check] may refuse the values
 */
export function editSetting(title, setting, fieldsOf, bodyOf = (values) => values, check) {
  change(title, setting, { fieldsOf, bodyOf, check, action: "Save", method: "PUT", insist: "Replace that with mine" });
}

/**
 * @param {string} title
 * @param {Setting} setting
 * @param {string} action
 * @param {unknown} [consequence] a text, or a list of texts and fields
 * @param {() => string | void} [then] runs once it is deleted, and may return a text to show
 */
export function deleteSetting(title, setting, action, consequence, then) {
  const fieldsOf = (/** @type {unknown} */ doc) => [setting.describe(doc), ...[consequence].flat()];
  change(title, setting, { fieldsOf, bodyOf: () => undefined, action, method: "DELETE", insist: `${action} it all the same`, then });
}

/**
 * @param {string} title
 * @param {Setting} setting
 * @param {{fieldsOf: Function, bodyOf: Function, check?: Function, action: string, method: string, insist: string, then?: () => string | void}} how
 */
function change(title, { path, target = path, describe }, { fieldsOf, bodyOf, check, action, method, insist, then }) {
  const read = async () => call(`GET ${path()}`);
  openFor(title, read(), ({ doc, etag }) => form(title, fieldsOf(doc), action, async (values, { send }) => {
    await check?.(values);
    try {
      await send(`${method} ${target()}`, bodyOf(values, doc), { headers: { "If-Match": etag ?? "" } });
      return then?.();
    } catch (/** @type {any} */ error) {
      const now = error.status === 412 && (await read().catch(() => null));
      if (!now) throw error;
      const overrule = button("", insist, () => {
        etag = now.etag;
        overrule.form.requestSubmit();
      });
      throw Object.assign(error, { details: [h("p", "It is now: ", describe(now.doc)), h("p", overrule)] });
    }
  }));
}
