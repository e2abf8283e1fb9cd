<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>basin-{{ place.reach }}-{{ self.name() }}</identifier>
  <sender>{{ self.author().sender }}</sender>
  <sent>{{ words::cap_time(cancel.time_ms) }}</sent>
  <status>{{ self.author().status|fmt("{:?}") }}</status>
  <msgType>Cancel</msgType>
  <scope>Public</scope>
  <note>{{ Self::NOTE }}</note>
  <references>
    {%- for (epoch, time_ms) in cancel.warnings %}{% if !loop.first %} {% endif -%}
    {{ self.author().sender }},basin-{{ place.reach }}-{{ epoch }},{{ words::cap_time(time_ms) }}
    {%- endfor -%}
  </references>
</alert>
