# K453: a separator line or a stray delimiter became a store

- **Found by** an independent tester (a model).
- **How it showed.** `|-|-|` and `|---|:-:|` enrolled the stores `-` and `---`. `;2` and `2;;` were enrolled beside `2`.
- **Cause.** A separator's cell needed two dashes, and an ID could be any text.
- **Fix.** One dash is enough, and `+` may join cells. An ID that starts or ends with a delimiter is refused in a file of stores, and for a new offer.
- **Test.** `test_separator_of_a_pasted_table_is_no_store` and `test_new_id_with_a_stray_delimiter_is_refused`.
- **Cost.** A store that was enrolled under such an ID must be left out of the file.
